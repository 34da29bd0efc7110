package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.LoadScope;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids that stand for one that a client gave. A block that took it {@linkplain LoadWording.Claim#GUESSED by a guess}
 * may not be the one that it was meant for, so it holds it only against its own repeats. A transaction that is known to be another moves on to
 * an id that is derived from it.
 *
 * @param ids the client's first. All but the last were guessed by others, and the last is the one to commit under.
 * @param endedInGuess whether the last too was guessed when the chain was found
 */
record LoadIdChain(List<String> ids, long user, boolean endedInGuess) {
    /** The catalog keeps these notes for a week, so their words are fixed. */
    private static final String GUESSED = "guessed";

    private static final String DERIVED = "derived";
    private static final String BEGAN = "began ";
    private static final String WAS = "was ";
    private static final String AWAITED = "awaited ";
    private static final String GUESSED_TARGET = "guessed ";

    /** What {@link #WAS} says of a guess, this says of any other transaction. */
    private static final String WROTE = "wrote ";

    private static final String LEFT_EMPTY = "left empty ";

    static LoadIdChain of(String id, long user, LoadWording wording, CatalogState state) {
        List<String> ids = new ArrayList<>(List.of(id));
        while (true) {
            LoadScope last = new LoadScope(ids.getLast(), user, List.of());
            LoadScope next = new LoadScope(id + "\2" + ids.size(), user, List.of());
            boolean isGuessed = last.hasNote(GUESSED, state);
            boolean isAnothers = isGuessed && !beginsAsRepeatOf(last, wording, state);
            // The guess is forgotten before what followed it.
            if (!isAnothers && !next.hasNote(DERIVED, state)) {
                return new LoadIdChain(ids, user, isGuessed);
            }
            ids.add(next.id());
        }
    }

    boolean endsInGuess(CatalogState state) {
        return last(List.of()).hasNote(GUESSED, state);
    }

    /** The targets that are saved, other than by a guess that is known to be another transaction. */
    List<Saved> saved(List<String> targets, LoadWording wording, CatalogState state) {
        List<Saved> saved = new ArrayList<>();
        for (int index = 0; index < ids.size(); index++) {
            LoadScope scope = new LoadScope(ids.get(index), user, targets);
            for (String target : scope.savedIn(state)) {
                boolean byGuess =
                        LoadScope.signsOf(target).anyMatch(sign -> scope.hasNote(GUESSED_TARGET + sign, state));
                if (!byGuess || mayRepeatGuess(index, wording, state)) {
                    saved.add(new Saved(target, byGuess));
                }
            }
        }
        return saved;
    }

    record Saved(String target, boolean byGuess) {}

    /** Whether these very writes are saved. Beginning alike is not enough, since a COPY's data or a later write may differ. */
    boolean holds(LoadWording wording, CatalogState state) {
        boolean mayRepeatAGuess =
                wording.claim() != LoadWording.Claim.GUESSED && wording.all() != wording.outlivedGuess();
        return ids.stream()
                .map(id -> new LoadScope(id, user, List.of()))
                .anyMatch(link -> link.hasNote(WROTE + wording.all(), state)
                        || mayRepeatAGuess && link.hasNote(WAS + wording.all(), state));
    }

    /** Whether the transaction that saved this target had made its table, and left it empty. */
    boolean leftEmpty(String target, CatalogState state) {
        return ids.stream().anyMatch(id -> new LoadScope(id, user, List.of()).hasNote(LEFT_EMPTY + target, state));
    }

    /** Under the id to commit under. */
    LoadScope last(List<String> targets) {
        return new LoadScope(ids.getLast(), user, targets);
    }

    LoadScope toCommit(List<String> targets, List<String> leftEmpty, LoadWording wording) {
        List<String> notes = new ArrayList<>();
        leftEmpty.forEach(target -> notes.add(LEFT_EMPTY + target));
        if (ids.size() > 1) {
            notes.add(DERIVED);
        }
        if (wording.claim().isGuess()) {
            notes.addAll(List.of(GUESSED, BEGAN + wording.first(), WAS + wording.all()));
            wording.queries().forEach(query -> notes.add(AWAITED + query));
            targets.forEach(target -> notes.add(GUESSED_TARGET + target));
        } else if (wording.mayFailUnread() || wording.claim() == LoadWording.Claim.LIKELY || !leftEmpty.isEmpty()) {
            notes.add(WROTE + wording.all());
        }
        // Once a guess is saved here, another attempt at this transaction would commit under the next id.
        List<String> unless = endedInGuess ? List.of() : List.of(GUESSED);
        return new LoadScope(ids.getLast(), user, targets, notes, unless, true);
    }

    /** A first write in other words proves nothing by itself, since it may hold the time, say. */
    private boolean mayRepeatGuess(int index, LoadWording wording, CatalogState state) {
        LoadScope guess = new LoadScope(ids.get(index), user, List.of());
        if (beginsAsRepeatOf(guess, wording, state) || index + 1 == ids.size()) {
            return true;
        }
        boolean isAwaited = !wording.claim().isGuess()
                && wording.queries().stream().anyMatch(query -> guess.hasNote(AWAITED + query, state));
        // If another guess came next, this one may still be the real block.
        LoadScope next = new LoadScope(ids.get(index + 1), user, List.of());
        boolean isPassed = next.hasNote(DERIVED, state) && !next.hasNote(GUESSED, state);
        boolean wasSeen = wording.seenGuesses().stream().anyMatch(seen -> guess.hasNote(WAS + seen, state));
        return !isAwaited && !isPassed && !wasSeen;
    }

    private static boolean beginsAsRepeatOf(LoadScope guess, LoadWording wording, CatalogState state) {
        return guess.hasNote(BEGAN + wording.first(), state) && !guess.hasNote(WAS + wording.outlivedGuess(), state);
    }
}
