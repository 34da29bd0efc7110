package dev.tideline.dataflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BundlesTest {
    private static final int STRIPE = 1000;
    private static final List<Task> TWO_STRIPES_OF_EACH = IntStream.range(0, 400)
            .mapToObj(split -> task(split, split / 2, split % 2 * STRIPE, STRIPE))
            .toList();

    @Test
    void everySplitIsInOneBundleWithOthersOfItsStripe() {
        List<Task> bundles = Bundles.of(TWO_STRIPES_OF_EACH, 8, STRIPE, _ -> 0);
        assertThat(bundles).hasSizeBetween(35, 65);
        assertThat(bundles.stream().flatMap(bundle -> bundle.parts().stream()))
                .containsExactlyInAnyOrderElementsOf(TWO_STRIPES_OF_EACH);
        assertThat(bundles)
                .allSatisfy(bundle -> assertThat(bundle.parts())
                        .hasSizeLessThanOrEqualTo(16)
                        .allMatch(part -> part.split() % 2 == bundle.split() % 2));
    }

    @Test
    void newSmallSegmentsAndARewrittenOneLeaveMostBundlesAsTheyWere() {
        List<Task> later = new ArrayList<>();
        for (Task task : TWO_STRIPES_OF_EACH.subList(2, 400)) {
            later.add(task);
            later.add(task(400 + task.split(), 1000 + task.split(), 0, 10));
        }
        List<SplitData> gone = new ArrayList<>(work(TWO_STRIPES_OF_EACH));
        gone.removeAll(work(later));
        assertThat(gone).hasSizeBetween(2, 8);
    }

    @Test
    void aBundleWaitsForOneDiskOnly() {
        assertThat(Bundles.of(TWO_STRIPES_OF_EACH, 8, STRIPE, morsel -> (int) (morsel.segment() % 4)))
                .hasSizeLessThan(80)
                .allSatisfy(bundle ->
                        assertThat(bundle.parts()).allMatch(part -> part.split() / 2 % 4 == bundle.split() / 2 % 4));
    }

    @Test
    void aSplitThatIsAssignedTwiceAtOnceIsReadOnce() {
        Task task = TWO_STRIPES_OF_EACH.getFirst();
        assertThat(Bundles.of(List.of(task, task), 8, STRIPE, _ -> 0)).containsExactly(task);
    }

    private static List<SplitData> work(List<Task> tasks) {
        return Bundles.of(tasks, 8, STRIPE, _ -> 0).stream().map(Task::work).toList();
    }

    private static Task task(int split, int segment, int fromRow, int rows) {
        return new Task(
                split,
                new SplitData.Scan(segment, List.of(new SplitData.Morsel(segment, 0, fromRow, fromRow + rows))),
                false,
                null);
    }
}
