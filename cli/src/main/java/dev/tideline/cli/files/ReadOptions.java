package dev.tideline.cli.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.files.DatePattern;
import dev.tideline.files.ValueOptions;
import dev.tideline.sql.Encodings;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.CopyFormat;
import dev.tideline.sql.Statements;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the user says about the files of a load. Each option settles something that a file cannot say for itself. */
public final class ReadOptions {
    enum Choice {
        SKIP,
        KEEP
    }

    @Option(
            names = "--header",
            negatable = true,
            description = "Whether CSV files start with a header. Needed only if the first line does not show it.")
    @Nullable
    Boolean header;

    @Option(
            names = "--skip-lines",
            paramLabel = "N",
            description = "Skips the first N lines of each CSV file, such as a title.")
    int skipLines;

    @Option(
            names = "--skip-columns",
            paramLabel = "NAME",
            split = ",",
            description = "Columns of the files to leave out.")
    List<String> skipColumns = new ArrayList<>();

    @Option(
            names = "--columns",
            paramLabel = "NAME",
            split = ",",
            description = "The only columns of the files to read.")
    List<String> onlyColumns = new ArrayList<>();

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "What stands for NULL in CSV, such as NA. By default, an empty field.")
    String nullText = "";

    @Option(
            names = "--empty-rows",
            paramLabel = "skip|keep",
            description = "Whether CSV rows with no values are skipped, or saved as NULLs.")
    @Nullable
    Choice emptyRows;

    @Option(
            names = "--totals",
            paramLabel = "skip|keep",
            description = "Whether a last line of CSV that sums those above is left out, or saved as a row.")
    @Nullable
    Choice totals;

    @Option(
            names = "--gmt-plus",
            paramLabel = "east|west",
            description = "On which side of Greenwich a zone such as GMT+2 or UTC+02:00 lies.")
    ValueOptions.@Nullable Side gmtPlus;

    @Option(names = "--decimal-comma", description = "Reads numbers that are written like 1.234,5.")
    boolean decimalComma;

    /**
     * Removes marks whoever wrote the file. Off because another program's text would be altered. Give it for an export that another
     * program has saved again, or that 55de217c wrote. See journal/bugs/files/load-alters-another-programs-csv.md.
     */
    @Option(
            names = "--marked",
            description = "Removes export's mark from CSV fields, even if the file is not as export wrote it.")
    boolean marked;

    /** Keeps every text exactly. Off because an export's marks would be saved. */
    @Option(
            names = "--raw",
            description = "Keeps the mark that export puts before a formula in CSV as part of the text.")
    boolean raw;

    @Nullable
    Character delimiter;

    @Nullable
    DatePattern datePattern;

    Charset encoding = StandardCharsets.UTF_8;
    /** The table's, as texts, by the names of their columns. */
    Map<String, String> defaults = Map.of();

    /** By the names that the user gave. */
    final Map<String, Type> types = new LinkedHashMap<>();

    private @Nullable Zone zone;
    private char escape = '"';

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER",
            description =
                    "What separates CSV fields, such as ';' or tab. By default, what separates the header's names, or a comma.")
    void setDelimiter(String text) {
        delimiter = text.equalsIgnoreCase("tab") || text.equals("\\t") ? '\t' : character("--delimiter", text);
        if (text.equals("\"")) {
            throw new IllegalArgumentException("--delimiter cannot be the quote.");
        }
    }

    @Option(
            names = "--escape",
            paramLabel = "CHARACTER",
            description = "What comes before a quote inside quotes. By default, another quote.")
    void setEscape(String text) {
        escape = character("--escape", text);
    }

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of CSV files, such as windows-1252 or UTF-16. By default, UTF-8.")
    void setEncoding(String name) {
        encoding = Encodings.named(name);
    }

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "How dates are written, such as DD.MM.YYYY. A time of day may follow each.")
    void setDateFormat(String pattern) {
        datePattern = new DatePattern(pattern);
    }

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description =
                    "The zone of times that have none, in the files or in the table, such as Europe/Berlin. By default, UTC.")
    void setZone(String name) {
        // In SQL, +02:00 and UTC+2 are west of Greenwich, which nobody would mean here.
        if (!name.contains("/") && name.matches(".*\\d.*")) {
            throw new IllegalArgumentException(
                    "--time-zone takes a zone's name, such as Europe/Berlin, and no offset.");
        }
        zone = Zone.ofSetting(name);
    }

    @Option(
            names = "--type",
            paramLabel = "NAME=TYPE",
            description =
                    "With --create, a column's type, such as weight=double or 'charge=decimal(12,2)'. Repeatable.")
    void setTypes(List<String> given) {
        for (String text : given) {
            int sign = text.lastIndexOf('=');
            if (sign < 0) {
                throw new IllegalArgumentException("--type takes a column's name and its type, as in weight=double.");
            }
            types.put(text.substring(0, sign), type(text.substring(sign + 1)));
        }
    }

    public boolean namesTypes() {
        return !types.isEmpty();
    }

    /** A length or a constraint would not reach the table, so it is refused. */
    private static Type type(String text) {
        Statement statement;
        try {
            statement = Statements.parse("CREATE TABLE t (x " + text + ")");
        } catch (SqlException e) {
            throw new IllegalArgumentException("--type: " + e.getMessage(), e);
        }
        if (statement instanceof Statement.CreateTable table && table.defaults().isEmpty()) {
            Type type = table.columns().getFirst().type();
            // Without the catalog, any unknown name passes for an enum's.
            if (type.element().kind() != Type.Kind.ENUM
                    && table.columns().equals(List.of(new Column("x", type, true)))) {
                return type;
            }
        }
        throw new IllegalArgumentException("--type takes only a built-in type, with no length or constraint.");
    }

    public Optional<String> zoneName() {
        return Optional.ofNullable(zone).map(Zone::name);
    }

    ValueOptions values() {
        return new ValueOptions(zone == null ? Zone.UTC : zone, zone != null, gmtPlus, datePattern, decimalComma);
    }

    CopyFormat csvFormat(char separator) {
        return new CopyFormat(true, false, separator, nullText, '"', escape, encoding, false, List.of(), false);
    }

    private static char character(String option, String text) {
        if (!text.matches("[\\p{ASCII}&&[^\r\n]]")) {
            throw new IllegalArgumentException(option + " must be one ASCII character, other than a line break.");
        }
        return text.charAt(0);
    }

    /** For the columns that a file does not give. */
    public void useDefaults(Map<String, String> texts) {
        defaults = texts;
    }
}
