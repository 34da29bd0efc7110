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
 */
record LoadIdChain(List<String> ids, long user) {
    /** The catalog keeps these notes for a week, so their words are fixed. */
    private static final String GUESSED = "guessed";

    private static final String DERIVED = "derived";
    private static final String BEGAN = "began ";
    private static final String WAS = "was ";
    private static final String AWAITED = "awaited ";
    private static final String GUESSED_TARGET = "guessed ";

    static LoadIdChain of(String id, long user, LoadWording wording, CatalogState state) {
        List<String> ids = new ArrayList<>(List.of(id));
        while (true) {
            LoadScope last = new LoadScope(ids.getLast(), user, List.of());
            LoadScope next = new LoadScope(id + "\2" + ids.size(), user, List.of());
            boolean isAnothers = last.hasNote(GUESSED, state) && !last.hasNote(BEGAN + wording.first(), state);
            // The guess is forgotten before what followed it.
            if (!isAnothers && !next.hasNote(DERIVED, state)) {
                return new LoadIdChain(ids, user);
            }
            ids.add(next.id());
        }
    }

    boolean endsInGuess(CatalogState state) {
        return new LoadScope(ids.getLast(), user, List.of()).hasNote(GUESSED, state);
    }

    /** The targets that are saved, other than by a guess that is known to be another transaction. */
    List<Saved> saved(List<String> targets, LoadWording wording, CatalogState state) {
        List<Saved> saved = new ArrayList<>();
        for (int index = 0; index < ids.size(); index++) {
            LoadScope scope = new LoadScope(ids.get(index), user, targets);
            for (String target : scope.savedIn(state)) {
                if (!scope.hasNote(GUESSED_TARGET + target, state)) {
                    saved.add(new Saved(target, null));
                } else if (mayRepeatGuess(index, wording, state)) {
                    saved.add(new Saved(target, scope));
                }
            }
        }
        return saved;
    }

    /** A first write in other words proves nothing by itself, since it may hold the time, say. */
    private boolean mayRepeatGuess(int index, LoadWording wording, CatalogState state) {
        LoadScope guess = new LoadScope(ids.get(index), user, List.of());
        if (guess.hasNote(BEGAN + wording.first(), state) || index + 1 == ids.size()) {
            return true;
        }
        boolean isAwaited = wording.claim() == LoadWording.Claim.SURE
                && wording.query() != 0
                && guess.hasNote(AWAITED + wording.query(), state);
        return !isAwaited
                && !wording.followsGuess()
                && !new LoadScope(ids.get(index + 1), user, List.of()).hasNote(DERIVED, state);
    }

    /** @param guess under which it was saved by a guess that this transaction may repeat, or else null */
    record Saved(String target, LoadScope guess) {
        /** Beginning alike is not enough, since a COPY's data or a later write may differ. */
        boolean isBy(LoadWording wording, CatalogState state) {
            // A guess that is tried again would have left a guess's notes.
            return guess == null
                    ? wording.claim() == LoadWording.Claim.SURE
                    : guess.hasNote(WAS + wording.all(), state);
        }
    }

    List<String> perhapsSaved(List<String> targets, CatalogState state) {
        return new LoadScope(ids.getLast(), user, targets).perhapsSavedIn(state);
    }

    LoadScope toCommit(List<String> targets, LoadWording wording) {
        List<String> notes = new ArrayList<>();
        if (ids.size() > 1) {
            notes.add(DERIVED);
        }
        if (wording.claim() != LoadWording.Claim.SURE) {
            notes.addAll(List.of(GUESSED, BEGAN + wording.first(), WAS + wording.all(), AWAITED + wording.query()));
            targets.forEach(target -> notes.add(GUESSED_TARGET + target));
        }
        return new LoadScope(ids.getLast(), user, targets, notes, true);
    }
}
