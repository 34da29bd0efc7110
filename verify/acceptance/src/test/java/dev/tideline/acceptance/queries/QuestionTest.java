package dev.tideline.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fuzzer's judgement can go both ways. A row is two letters, of which the first is the sort key. */
class QuestionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # sorted | offset | limit | PostgreSQL | Tideline | valid
            false | 0 | 9 | ax ax by    | by ax ax    | true
            false | 0 | 9 | ax ax by    | by by ax    | false
            false | 0 | 9 | ax ax by    | ax by       | false
            false | 0 | 2 | ax bx cx    | cx ax       | true
            false | 0 | 2 | ax bx cx    | cx cx       | false
            false | 0 | 2 | ax bx cx    | cx          | false
            true  | 0 | 9 | ax ay bx    | ay ax bx    | true
            true  | 0 | 9 | ax ay bx    | ax bx ay    | false
            true  | 1 | 2 | ax ay bx by | ax by       | true
            true  | 1 | 2 | ax ay bx by | ax ay       | false
            true  | 1 | 2 | ax ay bx by | ax bz       | false
            false | 0 | 9 | ax bx 22003 | bx 22003    | true
            false | 0 | 9 | ax bx 22003 | cx 22003    | false
            false | 0 | 9 | ax bx 22003 | bx bx 22003 | false
            false | 0 | 9 | ax bx 22003 | bx 22012    | false
            false | 0 | 9 | ax bx 22003 | ax bx       | false
            false | 0 | 9 | ax bx       | ax bx 53200 | false
            """)
    void judges(boolean sorted, int offset, int limit, String reference, String reply, boolean valid) {
        Question question = new Question(
                Spelling.of(""), List.of(), sorted ? List.of(1) : List.of(), offset, limit, Optional.empty());
        assertThat(question.fault(reply(reference), reply(reply)).isEmpty()).isEqualTo(valid);
    }

    private static Reply reply(String words) {
        return new Reply(
                Stream.of(words.split(" "))
                        .filter(word -> word.length() == 2)
                        .map(row -> List.of(row.split("")))
                        .toList(),
                Stream.of(words.split(" "))
                        .filter(word -> word.length() == 5)
                        .findFirst()
                        .orElse(null),
                "");
    }
}
