package dev.tideline.server.resume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveredRowsTest {
    @TempDir
    Path folder;

    private final List<String> client = new ArrayList<>();

    @Test
    void runsThatDieAfterAnyRowAddUpToOneAnswer() {
        Random random = new Random(1);
        List<String> answer = rows(40, 12);
        for (Recurrence recurrence : List.of(Recurrence.SAME_ROWS, Recurrence.SAME_COUNT, Recurrence.MAYBE_SAME_ROWS)) {
            for (int first = 0; first <= answer.size(); first++) {
                for (int second = 0; second <= answer.size(); second++) {
                    deliver(
                            recurrence,
                            shuffled(answer, random).subList(0, first),
                            shuffled(answer, random).subList(0, second),
                            shuffled(answer, random));
                    assertThat(client.stream().sorted())
                            .isEqualTo(answer.stream().sorted().toList());
                }
            }
        }
    }

    @Test
    void aLimitWithNoOrderGivesItsCountOfDistinctRowsWhicheverEachRunTakes() {
        Random random = new Random(2);
        List<String> table = rows(30, 30);
        for (int first = 0; first <= 20; first++) {
            for (int second = 0; second <= 20; second++) {
                deliver(
                        Recurrence.SAME_COUNT,
                        shuffled(table, random).subList(0, first),
                        shuffled(table, random).subList(0, second),
                        shuffled(table, random).subList(0, 20));
                assertThat(client).hasSize(20).doesNotHaveDuplicates().isSubsetOf(table);
            }
        }
    }

    @Test
    void sortedRowsGoOnInTheirOrder() {
        List<String> answer = rows(20, 20);
        for (int first = 0; first <= answer.size(); first++) {
            deliver(Recurrence.MAYBE_SAME_START, answer.subList(0, first), answer.subList(0, 7), answer);
            assertThat(client).isEqualTo(answer);
        }
    }

    @Test
    void anotherAnswerIsAnErrorAndNoneOfItsRowsLeaves() {
        assertCannotResume(() -> deliver(Recurrence.MAYBE_SAME_ROWS, List.of("a", "b"), List.of("c", "a", "d")));
        assertThat(client).containsExactly("a", "b");
        assertCannotResume(() -> deliver(Recurrence.MAYBE_SAME_START, List.of("a", "b"), List.of("b", "a", "c")));
        assertThat(client).containsExactly("a", "b");
        assertCannotResume(() -> deliver(Recurrence.MAYBE_SAME_START, List.of("a", "b"), List.of("a")));
        assertCannotResume(() -> deliver(Recurrence.SAME_COUNT, List.of("a", "b"), List.of("c")));
        assertCannotResume(() -> deliver(Recurrence.SAME_ROWS, List.of("a", "a"), List.of("a")));
    }

    @Test
    void rowsBeyondMemoryAreRememberedInFilesThatHaveNoNames() {
        Random random = new Random(3);
        List<String> table = rows(400_000, 400_000);
        deliver(
                Recurrence.SAME_COUNT,
                shuffled(table, random).subList(0, 200_000),
                shuffled(table, random).subList(0, 300_000));
        assertThat(client.stream().distinct().count()).isEqualTo(300_000).isEqualTo(client.size());
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFailingDiskFailsOnlyAReadThatHasToStartOver() throws IOException {
        folder = Files.createFile(folder.resolve("not a folder"));
        List<String> answer = rows(100_000, 100_000);
        deliver(Recurrence.SAME_ROWS, answer);
        assertThat(client).hasSameSizeAs(answer);
        assertCannotResume(() -> deliver(Recurrence.SAME_ROWS, answer, answer));
    }

    /** Only the last run is final. */
    @SafeVarargs
    private void deliver(Recurrence recurrence, List<String>... runs) {
        client.clear();
        try (DeliveredRows delivered = new DeliveredRows(recurrence, folder)) {
            for (List<String> run : runs) {
                delivered.startOver();
                for (String row : run) {
                    byte[] bytes = row.getBytes(UTF_8);
                    if (delivered.admit(bytes, 0, bytes.length)) {
                        client.add(row);
                    }
                    for (byte[] held = delivered.release(); held != null; held = delivered.release()) {
                        client.add(new String(held, UTF_8));
                    }
                }
            }
            delivered.finish();
        }
    }

    private static List<String> rows(int count, int different) {
        return IntStream.range(0, count)
                .mapToObj(row -> "row " + row % different)
                .toList();
    }

    private static List<String> shuffled(List<String> rows, Random random) {
        List<String> copy = new ArrayList<>(rows);
        Collections.shuffle(copy, random);
        return copy;
    }

    private static void assertCannotResume(ThrowingCallable read) {
        assertThatThrownBy(read)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.UNREACHABLE));
    }
}
