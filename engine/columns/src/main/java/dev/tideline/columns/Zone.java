package dev.tideline.columns;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * A time zone, named and applied as in PostgreSQL, by rules that ship with the build, so that nodes agree. A session's also has
 * its {@link DateStyle}, since the two together say what the text of a time means. Immutable.
 */
public final class Zone {
    /** The first timestamp, of either kind. */
    static final long EARLIEST = LocalDate.of(-4713, 11, 24).toEpochDay() * Interval.DAY;

    private static final long MILLISECOND = Interval.SECOND / 1000;

    public static final Zone UTC = new Zone("UTC", DateTimeZone.UTC);

    /** That of a session which has set nothing. */
    public static final Zone USUAL = UTC.with(DateStyle.USUAL);

    private static final int MOST_OFFSET_SECONDS = ZoneOffset.MAX.getTotalSeconds();
    /** As in POSIX, such an offset counts westwards: UTC+3 is three hours behind UTC. */
    private static final Pattern POSIX =
            Pattern.compile("(?:[A-Z]*|<[^<>]*>)([+-]?)(\\d{1,2})(?::(\\d\\d?))?(?::(\\d\\d?))?");

    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d*)?");
    private static final String INTERVAL = "INTERVAL ";
    private static final Pattern WITH_STYLE = Pattern.compile("(.*) in (\\w+, \\w+)", Pattern.DOTALL);
    /** Marks a region whose name is an abbreviation too. */
    private static final String REGION_MARK = ":";

    /** By their names in upper case, as is the next. */
    private static final Map<String, String> REGION_NAMES = DateTimeZone.getAvailableIDs().stream()
            .collect(Collectors.toUnmodifiableMap(name -> name.toUpperCase(Locale.ROOT), name -> name));

    private static final Map<String, Zone> REGIONS = new ConcurrentHashMap<>();

    private static final Map<String, Set<String>> ABBREVIATIONS_OF_REGIONS = new ConcurrentHashMap<>();

    /** Minutes east of UTC. */
    private static final Map<String, Integer> ABBREVIATIONS = Pattern.compile("(\\w+)=(\\S+)")
            .matcher("""
                    Z=0 ZULU=0 UT=0 UTC=0 UCT=0 GMT=0 WET=0 BST=60 CET=60 MET=60 MEZ=60 WAT=60 CEST=120 MEST=120 MESZ=120
                    EET=120 SAST=120 EEST=180 EAT=180 PKT=300 ICT=420 HKT=480 AWST=480 JST=540 KST=540 ACST=570 AEST=600
                    ACDT=630 AEDT=660 NZST=720 NZDT=780 NDT=-150 ADT=-180 BRT=-180 NST=-210 AST=-240 EDT=-240 EST=-300
                    CDT=-300 CST=-360 MDT=-360 MST=-420 PDT=-420 PST=-480 AKDT=-480 AKST=-540 HST=-600""")
            .results()
            .collect(Collectors.toUnmodifiableMap(pair -> pair.group(1), pair -> Integer.valueOf(pair.group(2))));

    private final String name;
    private final DateTimeZone rules;
    private final boolean isUtc;
    private final ZoneConversion toLocal;
    private final ZoneConversion toMoment;
    private final DateStyle style;

    private Zone(Zone plain, DateStyle style) {
        this.name = plain.name;
        this.rules = plain.rules;
        this.isUtc = plain.isUtc;
        this.toLocal = plain.toLocal;
        this.toMoment = plain.toMoment;
        this.style = style;
    }

    private Zone(String name, DateTimeZone rules) {
        long[] changes = changes(rules, false);
        long[] offsets = LongStream.concat(LongStream.of(EARLIEST), Arrays.stream(changes))
                .map(moment -> rules.getOffset(moment / MILLISECOND) * MILLISECOND)
                .toArray();
        this.name = name;
        this.rules = rules;
        this.style = DateStyle.ONLY_ISO;
        this.isUtc = changes.length == 0 && offsets[0] == 0;
        this.toLocal = new ZoneConversion(changes, offsets);
        // A new offset counts from the first local time that shows it.
        long[] localChanges = new long[changes.length];
        Arrays.setAll(localChanges, change -> changes[change] + offsets[change + 1]);
        this.toMoment = new ZoneConversion(
                localChanges, Arrays.stream(offsets).map(offset -> -offset).toArray());
    }

    /** The zone of SET TIME ZONE: a region, a POSIX offset, or hours or an interval east of UTC. */
    public static Zone ofSetting(String setting) {
        String name = setting.strip().toUpperCase(Locale.ROOT);
        Optional<Zone> zone;
        if (HOURS.matcher(name).matches()) {
            zone = eastOfUtc((long) (Double.parseDouble(name) * 3600));
        } else if (name.startsWith(INTERVAL)) {
            Interval offset =
                    IntervalText.parse(name.substring(INTERVAL.length()).replace("'", ""));
            zone = eastOfUtc(offset.span() / Interval.SECOND);
        } else {
            zone = region(name).or(() -> posix(name));
        }
        return zone.orElseThrow(() -> unknown(setting));
    }

    /** A session's zone and style, from what {@link #saved} gave. Earlier releases saved no style, and read only ISO. */
    public static Zone ofSaved(String saved) {
        return styled(saved, Zone::ofSetting, DateStyle.ONLY_ISO);
    }

    /** A session's zone and style, from what {@link #id} or {@link #styledId} gave. */
    public static Zone ofId(String id) {
        return styled(id, Zone::named, DateStyle.USUAL);
    }

    private static Zone styled(String text, Function<String, Zone> plain, DateStyle otherwise) {
        Matcher parts = WITH_STYLE.matcher(text);
        return parts.matches()
                ? plain.apply(parts.group(1)).with(DateStyle.of(parts.group(2)))
                : plain.apply(text).with(otherwise);
    }

    /** The zone of AT TIME ZONE, where an abbreviation comes before a region of the same name. */
    public static Zone named(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    /** As {@link #named}, but empty if there is none. */
    public static Optional<Zone> find(String written) {
        String name = written.toUpperCase(Locale.ROOT);
        Integer minutes = ABBREVIATIONS.get(name);
        if (minutes != null) {
            return minutes == 0 ? Optional.of(UTC) : fixed(name, minutes * 60L);
        }
        return name.startsWith(REGION_MARK)
                ? region(name.substring(1))
                : region(name).or(() -> posix(name));
    }

    /** As SHOW TIME ZONE gives it. */
    public String name() {
        return name;
    }

    /** The name by which {@link #named} finds it again, on any node. */
    public String id() {
        return ABBREVIATIONS.containsKey(name) && REGION_NAMES.containsKey(name) && !isUtc ? REGION_MARK + name : name;
    }

    /** Its name and its style. The catalog stores this. */
    public String saved() {
        return style.equals(DateStyle.ONLY_ISO) ? name : name + " in " + style;
    }

    public String styledId() {
        return style.equals(DateStyle.USUAL) ? id() : id() + " in " + style;
    }

    public DateStyle style() {
        return style;
    }

    public Zone with(DateStyle other) {
        return other.equals(style) ? this : new Zone(this, other);
    }

    /** For texts that programs read, such as JSON. */
    public Zone showingIso() {
        return style.showsIso() ? this : with(DateStyle.USUAL);
    }

    /** What follows a time in every style but ISO. */
    String labelAt(long moment) {
        return isRegion() ? abbreviationAt(moment) : TimeText.formatOffset(toLocal.amountAt(moment) / Interval.SECOND);
    }

    /** Whether a word is an abbreviation that this zone has shown at some time. */
    boolean mayShow(String word) {
        return isRegion()
                && Character.isLetter(word.charAt(0))
                && ABBREVIATIONS_OF_REGIONS
                        .computeIfAbsent(name, _ -> allAbbreviations())
                        .contains(word.toUpperCase(Locale.ROOT));
    }

    private Set<String> allAbbreviations() {
        return LongStream.concat(LongStream.of(EARLIEST), Arrays.stream(changes(rules, true)))
                .mapToObj(moment -> abbreviationAt(moment).toUpperCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The moment at which its clocks showed a time under an abbreviation, which tells the two passes of a repeated hour apart. */
    Optional<Long> toMoment(long local, String letters) {
        long later = toMoment(local);
        return Stream.of(later, local - toLocal.amountAt(later - Interval.DAY))
                .filter(moment ->
                        toLocal(moment) == local && abbreviationAt(moment).equalsIgnoreCase(letters))
                .findFirst();
    }

    private boolean isRegion() {
        return REGION_NAMES.containsKey(name.toUpperCase(Locale.ROOT));
    }

    /** Whether its clocks have always shown UTC. */
    public boolean isUtc() {
        return isUtc;
    }

    /** Such as CEST, or +04 where a region has no letters for it. */
    public String abbreviationAt(long moment) {
        if (!isRegion()) {
            throw SqlException.notSupported("The abbreviation of a zone that is not a region");
        }
        String letters = rules.getNameKey(Math.floorDiv(moment, MILLISECOND));
        return letters != null && letters.matches("[A-Za-z]{3,}")
                ? letters
                : TimeText.formatOffset(toLocal.amountAt(moment) / Interval.SECOND)
                        .replace(":", "");
    }

    /** What its clocks showed at a moment. */
    public long toLocal(long moment) {
        return toLocal.apply(moment);
    }

    /** A local time that was skipped or repeated means the later of the two moments that it could. */
    public long toMoment(long local) {
        return toMoment.apply(local);
    }

    public ZoneConversion localTimes() {
        return toLocal;
    }

    public ZoneConversion moments() {
        return toMoment;
    }

    @Override
    public String toString() {
        return name;
    }

    private static Optional<Zone> region(String upperCase) {
        return Optional.ofNullable(REGION_NAMES.get(upperCase))
                .map(name -> REGIONS.computeIfAbsent(upperCase, _ -> new Zone(name, DateTimeZone.forID(name))));
    }

    private static Optional<Zone> posix(String name) {
        Matcher parts = POSIX.matcher(name);
        if (!parts.matches()) {
            return Optional.empty();
        }
        long seconds = 0;
        for (int group = 2; group <= 4; group++) {
            int count = parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
            if (count >= 60) {
                return Optional.empty();
            }
            seconds = seconds * 60 + count;
        }
        return fixed(name, parts.group(1).equals("-") ? seconds : -seconds);
    }

    private static Optional<Zone> eastOfUtc(long seconds) {
        String size = TimeText.formatOffset(Math.abs(seconds)).substring(1);
        return fixed(seconds < 0 ? "<-" + size + ">+" + size : "<+" + size + ">-" + size, seconds);
    }

    private static Optional<Zone> fixed(String name, long secondsEast) {
        return Math.abs(secondsEast) > MOST_OFFSET_SECONDS
                ? Optional.empty()
                : Optional.of(new Zone(name, DateTimeZone.forOffsetMillis((int) secondsEast * 1000)));
    }

    /** The moments at which the offset changes, or perhaps only the abbreviation. */
    private static long[] changes(DateTimeZone rules, boolean ofNamesToo) {
        LongStream.Builder changes = LongStream.builder();
        long millis = EARLIEST / MILLISECOND;
        long next;
        while ((next = rules.nextTransition(millis)) > millis && next * MILLISECOND < ZoneConversion.LISTED_UNTIL) {
            if (ofNamesToo || rules.getOffset(next) != rules.getOffset(millis)) {
                // The library puts a change at the very end of a year one millisecond early.
                changes.add(Math.ceilDiv(next, 1000) * Interval.SECOND);
            }
            millis = next;
        }
        return changes.build().toArray();
    }

    private static SqlException unknown(String name) {
        return new SqlException(
                SqlState.INVALID_PARAMETER,
                "time zone \"%s\" not recognized. Name a region, such as Europe/Berlin, or UTC.".formatted(name));
    }
}
