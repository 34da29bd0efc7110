package dev.tideline.catalog.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the users that an earlier release dropped, though it kept their {@link LoadIds}. Their ids are gone, but each of their
 * keys starts with a digest of the id, and an id follows from the version that made it. So all ids that can have been are tried.
 */
final class FormerUsers {
    /** Any more are ids of a still earlier release, which start at random. */
    private static final int MOST_SOUGHT = 1000;

    /** Of the files and objects that a block may have made before a user. */
    private static final int MOST_SEQUENCES = 1024;

    /** Some seconds' work. A longer history leaves room for fewer sequences. */
    private static final long USUAL_TRIES = 1 << 25;

    private record Sought(long cluster, long prefix) {}

    private static final Map<Sought, List<Long>> FOUND = new HashMap<>();

    private FormerUsers() {}

    /** May include ids that were never a user's. */
    static Stream<Long> beside(List<Long> known, CatalogState state) {
        Set<Long> explained = known.stream().map(LoadIds::prefixOf).collect(Collectors.toSet());
        List<Sought> sought = state.loads
                .prefixes()
                .filter(prefix -> !explained.contains(prefix))
                .distinct()
                .limit(MOST_SOUGHT + 1)
                .mapToObj(prefix -> new Sought(state.identity(), prefix))
                .toList();
        return sought.isEmpty() || sought.size() > MOST_SOUGHT
                ? Stream.empty()
                : find(sought, state.version()).stream();
    }

    private static synchronized List<Long> find(List<Sought> sought, long version) {
        Map<Long, List<Long>> fresh = new HashMap<>();
        for (Sought one : sought) {
            FOUND.computeIfAbsent(one, _ -> fresh.computeIfAbsent(one.prefix(), _ -> new ArrayList<>()));
        }
        int sequences = Math.clamp(USUAL_TRIES / (version + 1), 1, MOST_SEQUENCES);
        for (long birth = 1; birth <= version && !fresh.isEmpty(); birth++) {
            for (int sequence = -1; sequence < sequences; sequence++) {
                long user = sequence < 0 ? birth : Upload.objectId(birth, sequence);
                List<Long> users = fresh.get(LoadIds.prefixOf(user));
                if (users != null) {
                    users.add(user);
                }
            }
        }
        return sought.stream()
                .flatMap(one -> FOUND.getOrDefault(one, List.of()).stream())
                .toList();
    }
}
