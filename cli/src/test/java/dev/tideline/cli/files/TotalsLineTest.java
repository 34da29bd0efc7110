package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.server.copy.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TotalsLineTest {
    private static final TestTable CHARGES = TestTable.of("carrier text, parcels integer, charge decimal(14,2)");
    private static final String ROWS = "carrier,parcels,charge\nNorth,3,12.50\nSouth,5,7.30\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total,8,19.80",
                "\"GRAND TOTAL:\",8,19.8\r\n\r\n",
                "Summe,,19.80\n",
                "All,8,9.90\n",
                "\nTotals (2 carriers),8,19.81\n",
                ",8,19.80\n"
            })
    void aLastLineThatSumsThoseAboveNeedsTheOption(String line) throws IOException {
        Path file = file(ROWS + line);
        assertThatThrownBy(() -> CHARGES.rows(file)).hasMessageContainingAll("--totals skip", "--totals keep");
        assertThat(CHARGES.rows(file, "--totals=skip")).containsExactly("North|3|12.50", "South|5|7.30");
        assertThat(CHARGES.rows(file, "--totals=keep")).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total,4,9.00\n",
                "West,8,19.80\n",
                "Totally,8,19.80\n",
                ",8,1\n",
                ",,19.81\n",
                "Total,8,19.80\nEast,1,1"
            })
    void anyOtherLineIsARowWhateverTheOption(String lines) throws IOException {
        Path file = file(ROWS + lines);
        assertThat(CHARGES.rows(file))
                .hasSize(2 + (int) lines.lines().count())
                .isEqualTo(CHARGES.rows(file, "--totals=skip"));
    }

    @Test
    void aFootnoteDoesNotHideIt() throws IOException {
        Path file = file(ROWS + "Total,8,19.80\nSource: billing,,\nPrinted on 2026-03-04,,\n");

        assertThatThrownBy(() -> CHARGES.rows(file)).hasMessageContainingAll("line 4", "--totals skip");
        assertThat(CHARGES.rows(file, "--totals=skip"))
                .contains("South|5|7.30")
                .noneMatch(row -> row.startsWith("Total"));
    }

    @Test
    void anExportThatWouldNeedTheOptionSaysSo() throws IOException {
        List<Column> columns = List.of(new Column("carrier", Type.TEXT, true), new Column("n", Type.INTEGER, true));
        for (String label : new String[] {null, "Total", "West"}) {
            var writer = new CsvWriter(columns, CsvWriter.Formulas.REFUSED, "", OutputStream.nullOutputStream());
            writer.row(new String[] {"North", "3"});
            writer.row(new String[] {"South", "5"});
            writer.row(new String[] {label, "8"});
            assertThat(String.join("", writer.notices()).contains("--totals keep"))
                    .as("after %s", label)
                    .isEqualTo(!"West".equals(label));
        }
    }

    @Test
    void aLabelInAColumnOfNumbersIsNeitherABadValueNorMakesItText() throws IOException {
        Path file = file("depot;charge\n1;1.200,5\n2;2\nGesamt;1.202,5\n");
        TestTable table = TestTable.of("depot bigint, charge double");

        assertThatThrownBy(() -> table.rows(file, "--decimal-comma")).hasMessageContainingAll("line 4", "--totals");
        assertThatThrownBy(() -> TestTable.madeFor(file, "--decimal-comma")).hasMessageContaining("--totals");
        assertThat(TestTable.madeFor(file, "--decimal-comma", "--totals=skip")).isEqualTo(table);
        assertThat(table.rows(file, "--decimal-comma", "--totals=skip")).containsExactly("1|1200.5", "2|2");
    }

    @Test
    void subtotalsAreNotSavedByLeavingOutTheLastLine() throws IOException {
        String groups = ROWS + "Road Total,8,19.80\nEast,1,1.00\nRail Total,1,1.00\n";
        for (String text : List.of(groups, groups + "Grand Total,9,20.80\n")) {
            Path file = file(text);
            assertThatThrownBy(() -> CHARGES.rows(file)).hasMessageContaining("subtotals");
            assertThatThrownBy(() -> CHARGES.rows(file, "--totals=skip")).hasMessageContaining("subtotals");
        }
    }

    @Test
    void aTotalOfUnroundedValuesIsNoticed() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            StringBuilder text = new StringBuilder();
            double total = 0;
            int rows = random.nextInt(1, 300);
            for (int row = 0; row < rows; row++) {
                double charge = random.nextGaussian() * 1000;
                total += charge;
                text.append("North,1,").append(shown(charge)).append('\n');
            }
            Path file = file(text + "Total,," + shown(total));
            assertThatThrownBy(() -> CHARGES.rows(file)).hasMessageContaining("--totals");
            assertThat(CHARGES.rows(file, "--totals=skip")).hasSize(rows);
        }
    }

    private static String shown(double number) {
        return BigDecimal.valueOf(number).setScale(2, RoundingMode.HALF_UP).toPlainString();
    }

    private Path file(String text) throws IOException {
        return Files.writeString(folder.resolve("rows.csv"), text);
    }
}
