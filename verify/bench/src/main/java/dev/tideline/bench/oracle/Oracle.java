package dev.tideline.bench.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the answers that no allowed snapshot gives. It runs after the clock has stopped, and shares no code with the
 * engine's planner, operators or text forms.
 *
 * <p>An expected answer is put together from pieces that never change: the settled events, and each commit's. Nothing is
 * ever subtracted, so maxima and distinct sets are as easy as sums.
 */
public final class Oracle {
    /** To learn what an answer must have seen takes a try of every snapshot, so only small and prompt ones are asked. */
    private static final int MAX_WITNESS_GROUPS = 256;

    private static final int MAX_WITNESS_COMMITS = 12;

    private final DayData data;
    private final List<Commit> commits;
    private final Map<Long, Events> eventsByFirstRow;
    private final Map<Long, Long> seenByFirstRow = new ConcurrentHashMap<>();

    /** Takes every commit that was sent, whatever became of it. */
    public Oracle(DayData data, List<Commit> commits) {
        this.data = data;
        this.commits = commits;
        this.eventsByFirstRow = commits.parallelStream()
                .collect(Collectors.toMap(Commit::firstRow, commit -> data.events(commit.firstRow(), commit.rows())));
    }

    public Set<Answer> wrongAmong(List<Answer> answers) {
        Set<Answer> wrong = ConcurrentHashMap.newKeySet();
        Set<EventGrouping> groupings =
                answers.stream().map(answer -> answer.query().grouping()).collect(Collectors.toSet());
        new SettledScan(data).inRounds(groupings, settled -> {
            forEach(answers, settled, MAX_WITNESS_GROUPS, Trial::noteWhatItSaw);
            forEach(answers, settled, Integer.MAX_VALUE, trial -> {
                if (!trial.snapshots().anyMatch(trial::explains)) {
                    wrong.add(trial.answer);
                }
            });
        });
        return wrong;
    }

    private void forEach(
            List<Answer> answers, Map<EventGrouping, GroupedEvents> settled, int maxGroups, Consumer<Trial> action) {
        List<Commit> known = commits.stream()
                .map(commit -> commit.seenAt(seenByFirstRow.getOrDefault(commit.firstRow(), Commit.NEVER)))
                .toList();
        answers.parallelStream().forEach(answer -> {
            GroupedEvents groups = settled.get(answer.query().grouping());
            if (groups != null && groups.size() <= maxGroups) {
                action.accept(new Trial(answer, groups, known));
            }
        });
    }

    /** One answer, the groups that it must include, and those that each open commit would add. */
    private final class Trial {
        private final Answer answer;
        private final GroupedEvents certain;
        private final Map<Commit, GroupedEvents> open = new LinkedHashMap<>();

        Trial(Answer answer, GroupedEvents settled, List<Commit> known) {
            this.answer = answer;
            this.certain = settled.copy();
            for (Commit commit : known) {
                Events events = requireNonNull(eventsByFirstRow.get(commit.firstRow()));
                if (commit.visible() < answer.sent()) {
                    certain.add(events);
                } else if (commit.sent() <= answer.ended()) {
                    GroupedEvents added = new GroupedEvents(answer.query().grouping());
                    added.add(events);
                    if (added.size() > 0) {
                        open.put(commit, added);
                    }
                }
            }
        }

        PossibleSnapshots snapshots() {
            return new PossibleSnapshots(answer.sent(), List.copyOf(open.keySet()));
        }

        boolean explains(List<Commit> snapshot) {
            GroupedEvents groups = certain.copy();
            snapshot.forEach(commit -> groups.add(requireNonNull(open.get(commit))));
            return answer.query().answer(groups).matches(answer.digest());
        }

        /** A commit was seen if every snapshot that explains the answer holds it. */
        void noteWhatItSaw() {
            if (open.isEmpty() || open.size() > MAX_WITNESS_COMMITS) {
                return;
            }
            List<List<Commit>> explanations = new ArrayList<>();
            snapshots().forEach(snapshot -> {
                if (explains(snapshot)) {
                    explanations.add(snapshot);
                }
            });
            for (Commit commit : open.keySet()) {
                if (!explanations.isEmpty() && explanations.stream().allMatch(snapshot -> snapshot.contains(commit))) {
                    seenByFirstRow.merge(commit.firstRow(), answer.ended(), Math::min);
                }
            }
        }
    }
}
