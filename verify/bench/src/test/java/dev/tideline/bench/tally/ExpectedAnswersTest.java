package dev.tideline.bench.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.workload.Template;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpectedAnswersTest {
    @Test
    void onePassAgreesWithDuckDb(@TempDir Path folder) throws Exception {
        ExpectedAnswers.workOut(Long.getLong("rows", 2_000_000), 3, 4, new Random(1))
                .write(folder.resolve("answers"));
        ExpectedAnswers answers = ExpectedAnswers.read(folder.resolve("answers"));
        try (Reference reference = new Reference(answers.workload(), Path.of(":memory:"))) {
            for (Template.Instance query : answers.queries()) {
                assertThat(answers.digests().get(query.sql()))
                        .as(query.sql())
                        .hasToString(reference.answer(query.sql()).toString());
            }
        }
        for (Template template : answers.workload().templates()) {
            assertThat(answers.of(template.name()))
                    .as(template.name())
                    .anyMatch(query -> answers.digests().get(query.sql()).rows() > 0);
        }
    }
}
