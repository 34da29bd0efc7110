package dev.tideline.columns.text;

import static java.time.temporal.ChronoUnit.MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneTest {
    private static final long STEP = Interval.MINUTE;

    /** The years around 2500 are where the listed changes end, and the calendar's cycle takes over. */
    @Test
    void everyRegionConvertsAsTheJdkDoes() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            ZoneId region = ZoneId.of(name);
            Zone zone = Zone.named(Zone.ofSetting(name).id());
            LongUnaryOperator toLocal = zone.localTimes().remembering(false);
            for (String year : List.of("1800", "1945", "2011", "2499", "2500", "2899", "9000")) {
                for (long change : changes(region, year)) {
                    for (long moment :
                            new long[] {change - Interval.HOUR, change - 1, change, change + Interval.HOUR}) {
                        LocalDateTime local = LocalDateTime.ofInstant(Instant.EPOCH.plus(moment, MICROS), region);
                        assertThat(zone.toLocal(moment))
                                .as(name)
                                .isEqualTo(micros(local.atZone(ZoneOffset.UTC)))
                                .isEqualTo(toLocal.applyAsLong(moment));
                        LocalDateTime near = local.plusMinutes(10);
                        assertThat(zone.toMoment(micros(near.atZone(ZoneOffset.UTC))))
                                .as(name)
                                .isEqualTo(micros(near.atZone(region).withLaterOffsetAtOverlap()));
                    }
                }
            }
        }
    }

    /** Letters and a number would make a POSIX zone, and the hour would be lost. */
    @ParameterizedTest
    @CsvSource({"2020-01-01 10:00 pm+02", "2020-01-01 at10:30", "2020-01-01 T10"})
    void otherWordsInATimeAreNotTakenForAZone(String text) {
        assertThatThrownBy(() -> ValueText.parse(Type.TIMESTAMP, text))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.INVALID_DATETIME));
    }

    /** Apia skipped a whole day, and Juneau repeated one. */
    @ParameterizedTest
    @CsvSource({
        "Europe/London, 2020",
        "America/St_Johns, 2010",
        "Pacific/Apia, 2011",
        "America/Juneau, 1867",
        "America/Santiago, 3000"
    })
    void boundsAreTheExtremesOfAllLaterAndEarlierTimes(String name, String year) {
        Zone zone = Zone.named(name);
        assertThat(changes(ZoneId.of(name), year)).isNotEmpty();
        for (long change : changes(ZoneId.of(name), year)) {
            for (ZoneConversion conversion : List.of(zone.localTimes(), zone.moments())) {
                long greatest = Long.MIN_VALUE;
                long least = Long.MAX_VALUE;
                for (long away = -3 * Interval.DAY; away <= 3 * Interval.DAY; away += STEP) {
                    greatest = Math.max(greatest, conversion.apply(change + away));
                    least = Math.min(least, conversion.apply(change - away));
                    assertThat(conversion.greatestUpTo(change + away)).isBetween(greatest, greatest + STEP);
                    assertThat(conversion.leastFrom(change - away)).isBetween(least - STEP, least);
                }
            }
        }
    }

    private static List<Long> changes(ZoneId region, String fromYear) {
        ZoneRules rules = region.getRules();
        return Stream.iterate(
                        rules.nextTransition(Instant.parse(fromYear + "-01-01T00:00:00Z")),
                        Objects::nonNull,
                        change -> rules.nextTransition(change.getInstant()))
                .limit(3)
                .map(change -> change.toEpochSecond() * Interval.SECOND)
                .toList();
    }

    private static long micros(ZonedDateTime time) {
        return time.toEpochSecond() * Interval.SECOND + time.getLong(ChronoField.MICRO_OF_SECOND);
    }
}
