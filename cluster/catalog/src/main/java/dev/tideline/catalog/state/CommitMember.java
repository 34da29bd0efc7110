package dev.tideline.catalog.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One transaction's part in a {@link Command.SharedCommit}: all of its commit but the rows.
 *
 * @param id drawn by its gateway
 * @param since a version from before any node heard of that id
 */
public record CommitMember(long id, long since, Command command) {
    /** The members' rows are added after all their steps, so no step may depend on a table's rows. */
    public static boolean admits(Command command) {
        Command change = command instanceof Command.OnBehalf asked ? asked.command() : command;
        return change instanceof Command.CommitTransaction commit
                && commit.upload() == 0
                && commit.steps().stream().allMatch(CommitMember::admits);
    }

    private static boolean admits(TransactionStep step) {
        return (step instanceof TransactionStep.Append && step.segments().isEmpty())
                || step instanceof TransactionStep.CountAudited
                || step instanceof TransactionStep.Expect(Premise.SameMeaning _)
                || step instanceof TransactionStep.Expect(Premise.Granted _)
                || step instanceof TransactionStep.Expect(Premise.GrantedColumn _)
                || step instanceof TransactionStep.Expect(Premise.SamePolicies _)
                || step instanceof TransactionStep.Expect(Premise.NoLockedWrite _)
                || step instanceof TransactionStep.Expect(Premise.Allowed _);
    }

    /** Those about names and rights, given that it is {@linkplain #admits admitted}. */
    List<Premise> premises() {
        Command change = command instanceof Command.OnBehalf asked ? asked.command() : command;
        List<Premise> premises = new ArrayList<>();
        for (TransactionStep step : ((Command.CommitTransaction) change).steps()) {
            if (step instanceof TransactionStep.Expect(Premise premise)) {
                premises.add(premise);
            }
        }
        return premises;
    }

    /** The state after it, on trial. Empty if it would have its whole entry refused. */
    public Optional<CatalogState> triedOn(CatalogState state) {
        if (!state.settled.isOpen(this, state.version() + 1)) {
            return Optional.empty();
        }
        CatalogState.Step step = state.apply(command, state.clockMillis());
        return Optional.of(step.state()).filter(_ -> savesAnew(step.outcome()));
    }

    static boolean savesAnew(Outcome outcome) {
        return outcome instanceof Outcome.Saved saved && !saved.repeat();
    }
}
