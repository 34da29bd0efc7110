package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.text.ValueText;
import java.time.Instant;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneTest {
    private static final long STEP = Interval.MINUTE;

    /** The years around 2500 are where the listed changes end, and the calendar's cycle takes over. */
    @Test
    void everyRegionConvertsByItsRules() {
        for (String name : DateTimeZone.getAvailableIDs()) {
            DateTimeZone region = DateTimeZone.forID(name);
            Zone zone = Zone.named(Zone.ofSetting(name).id());
            LongUnaryOperator toLocal = zone.localTimes().remembering(false);
            for (String year : List.of("1800", "1945", "2011", "2499", "2500", "2899", "9000")) {
                for (long change : changes(region, year)) {
                    for (long moment :
                            new long[] {change - Interval.HOUR, change - 1, change, change + Interval.HOUR}) {
                        long local = moment + offset(region, moment);
                        assertThat(zone.toLocal(moment))
                                .as(name)
                                .isEqualTo(local)
                                .isEqualTo(toLocal.applyAsLong(moment));
                        long near = local + 10 * Interval.MINUTE;
                        long byNewOffset = near - offset(region, change);
                        assertThat(zone.toMoment(near))
                                .as(name)
                                .isEqualTo(byNewOffset >= change ? byNewOffset : near - offset(region, change - 1));
                    }
                }
            }
        }
    }

    @Test
    void theRulesComeWithTheBuildAndNotFromTheJdk() {
        assertThat(DateTimeZone.class.getPackage().getImplementationVersion())
                .as("With new rules, raise Versions.WIRE, or nodes could disagree about a local day")
                .isEqualTo("2.15.2");
        Object moment = ValueText.parse(Type.TIMESTAMPTZ, "2026-12-01 12:00+00");
        assertThat(ValueText.format(Type.TIMESTAMPTZ, moment, Zone.named("America/Vancouver")))
                .isEqualTo("2026-12-01 05:00:00-07");
    }

    /** Letters and a number would make a POSIX zone, and the hour would be lost. */
    @ParameterizedTest
    @CsvSource({"2020-01-01 at10:30", "2020-01-01 T10"})
    void otherWordsInATimeAreNotTakenForAZone(String text) {
        assertThatThrownBy(() -> ValueText.parse(Type.TIMESTAMP, text))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.INVALID_DATETIME));
    }

    @Test
    void anAfternoonIsNotTakenForAZone() {
        assertThat(ValueText.parse(Type.TIMESTAMPTZ, "2020-01-01 10:00 pm+02"))
                .isEqualTo(ValueText.parse(Type.TIMESTAMPTZ, "2020-01-01 20:00Z"));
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
        assertThat(changes(DateTimeZone.forID(name), year)).isNotEmpty();
        for (long change : changes(DateTimeZone.forID(name), year)) {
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

    private static List<Long> changes(DateTimeZone region, String fromYear) {
        long from = Instant.parse(fromYear + "-01-01T00:00:00Z").toEpochMilli();
        return Stream.iterate(from, millis -> region.nextTransition(millis) > millis, region::nextTransition)
                .limit(3)
                .map(millis -> Math.ceilDiv(region.nextTransition(millis), 1000) * Interval.SECOND)
                .toList();
    }

    private static long offset(DateTimeZone region, long moment) {
        return region.getOffset(Math.floorDiv(moment, Interval.SECOND) * 1000) * 1000L;
    }
}
