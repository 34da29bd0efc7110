package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.explain.Explain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The freight queries, planned over the statistics of 100 million events, wait exactly as their labels say. */
class FreightPlansTest {
    private static final Path PLANS = Path.of("src/test/resources/lessons/freight.plans");
    private static final Pattern QUERY = Pattern.compile("-- name: (\\w+) .* waits: (\\w+) .*\\n(?:--.*\\n)*([^;]*);");

    @Test
    void eachQueryWaitsAsLabelled() throws IOException {
        FreightStatistics freight = new FreightStatistics();
        List<String> plans = new ArrayList<>();
        Matcher query = QUERY.matcher(Files.readString(FreightStatistics.FREIGHT.resolve("queries.sql")));
        while (query.find()) {
            String sql = query.group(3)
                    .replace("${date}", "2026-02-01")
                    .replace("${shipment}", "4000000")
                    .replaceAll("\\$\\{\\d+\\.\\.(\\d+)}", "$1");
            Certificate certificate = freight.certify(sql);
            assertThat(certificate.waits().label()).as(sql).isEqualTo(query.group(2));
            assertThat(certificate.barriers()).as(sql).isEqualTo(certificate.waits() == Wait.BARRIER ? 1 : 0);
            plans.add("# " + query.group(1) + "\n" + sql + "\n----\n" + String.join("\n", Explain.text(certificate))
                    + "\n" + String.join("\n", freight.stages(certificate)) + "\n");
        }
        // Off unless a change was meant: PlacementTest explains this switch, and names the journal entry.
        if (Boolean.getBoolean("tideline.record")) {
            Files.writeString(PLANS, String.join("\n", plans));
        }
        assertThat(plans).hasSize(18);
        assertThat(PLANS).hasContent(String.join("\n", plans));
    }
}
