package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.Privilege;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * What the catalog knows of an object beyond its name and its columns. No plan carries any of it.
 *
 * @param owner may alter, drop and grant it. What the owner may do with its rows is among the grants.
 * @param comments by column ordinal, or {@link #WHOLE}
 * @param defaults by column ordinal
 * @param futureGrants a schema's, for the relations that are yet to be made in it
 * @param isRepartitioned whether a primary key has given the table its partition key
 * @param files a foreign table's
 * @param withheld what has been revoked from writers who {@link User#ownsPublic}, by name or as the role. A schema's are for
 *     the relations that are yet to be made in it.
 */
public record Details(
        long owner,
        List<Grant> grants,
        Map<Integer, String> comments,
        Map<Integer, ColumnDefault> defaults,
        List<FutureGrant> futureGrants,
        Optional<Retention> retention,
        @Since(7) Optional<ForeignFiles> files,
        @Since(9) List<FutureGrant> withheld,
        @Since(13) Optional<Safeguards> safeguards,
        @Since(13) List<Constraint> constraints,
        @Since(13) Optional<IdentityColumn> identity,
        @Since(13) boolean isRepartitioned) {
    /** In place of an ordinal, the object itself. */
    public static final int WHOLE = -1;

    /** The grantee is one of {@link Grantees}. */
    public record Grant(long grantee, Privilege privilege) {}

    /** The creator may be {@link Grantees#PUBLIC}, for anyone. */
    public record FutureGrant(long creator, Grant grant) {}

    /** An expression, with the dialect and the time zone that it was written in, as for a view. */
    public record ColumnDefault(
            String text,
            int dialect,
            String timeZone,
            @Since(10) List<NameConstant> constants) {}

    /** A table loses the rows whose time in a column is longer ago than the period, which is an interval's text. */
    public record Retention(int column, String period) {}

    private static final Grant FOR_READERS = new Grant(Grantees.of(User.Role.READER), Privilege.SELECT);

    /** Of a relation from before there were owners. */
    static final Details UNOWNED = of(Grantees.BUILT_IN, List.of(FOR_READERS));

    /** Of the schema public, until someone changes them. */
    static final Details OF_PUBLIC = of(
                    Grantees.BUILT_IN,
                    List.of(
                            new Grant(Grantees.PUBLIC, Privilege.USAGE),
                            new Grant(Grantees.of(User.Role.WRITER), Privilege.CREATE)))
            .withFutureGrants(List.of(new FutureGrant(Grantees.PUBLIC, FOR_READERS)));

    public static Details of(long owner, List<Grant> grants) {
        return new Details(
                owner,
                grants,
                Map.of(),
                Map.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                false);
    }

    /** The new owner gets what the old one had been granted. */
    Details withOwner(long successor) {
        List<Grant> handed = grants.stream()
                .map(grant -> grant.grantee() == owner ? new Grant(successor, grant.privilege()) : grant)
                .distinct()
                .toList();
        return edited(copy -> {
            copy.owner = successor;
            copy.grants = handed;
        });
    }

    public Details withGrants(List<Grant> changed) {
        return edited(copy -> copy.grants = changed);
    }

    public Safeguards guards() {
        return safeguards.orElse(Safeguards.NONE);
    }

    public Details withGuards(UnaryOperator<Safeguards> change) {
        Optional<Safeguards> changed =
                Optional.of(change.apply(guards())).filter(guards -> !guards.equals(Safeguards.NONE));
        return changed.equals(safeguards) ? this : edited(copy -> copy.safeguards = changed);
    }

    Details withFutureGrants(List<FutureGrant> changed) {
        return edited(copy -> copy.futureGrants = changed);
    }

    Details withholding(Stream<FutureGrant> more) {
        return withWithheld(Stream.concat(withheld.stream(), more).distinct().toList());
    }

    private Details withWithheld(List<FutureGrant> changed) {
        return edited(copy -> copy.withheld = changed);
    }

    Details withComment(int column, Optional<String> text) {
        return edited(copy -> copy.comments = with(comments, column, text));
    }

    public Details withDefault(int column, Optional<ColumnDefault> value) {
        return edited(copy -> copy.defaults = with(defaults, column, value));
    }

    Details withRetention(Optional<Retention> changed) {
        return edited(copy -> copy.retention = changed);
    }

    Details withFiles(ForeignFiles foreign) {
        return edited(copy -> copy.files = Optional.of(foreign));
    }

    Details repartitioned() {
        return edited(copy -> copy.isRepartitioned = true);
    }

    Details withIdentity(Optional<IdentityColumn> changed) {
        return edited(copy -> copy.identity = changed);
    }

    Details withConstraints(List<Constraint> changed) {
        return edited(copy -> copy.constraints = changed);
    }

    Details withoutColumn(int column) {
        return withRetention(retention.filter(kept -> kept.column() != column))
                .withIdentity(identity.filter(own -> own.column() != column))
                .withConstraints(constraints.stream()
                        .filter(constraint -> !constraint.columns().contains(column))
                        .toList())
                .withComment(column, Optional.empty())
                .withDefault(column, Optional.empty())
                .withGuards(guards -> guards.keepingColumnGrants(listed -> listed.column() != column));
    }

    Details withColumnMoved(int from, int to) {
        return withComment(to, Optional.ofNullable(comments.get(from)))
                .withDefault(to, Optional.ofNullable(defaults.get(from)))
                .withRetention(retention.map(kept -> kept.column() == from ? new Retention(to, kept.period()) : kept))
                .withGuards(guards -> guards.withColumnGrants(guards.columnGrants().stream()
                        .map(listed ->
                                listed.column() == from ? new Safeguards.ColumnGrant(to, listed.grant()) : listed)))
                .withConstraints(constraints.stream()
                        .map(constraint -> constraint.with(
                                constraint.name(),
                                constraint.columns().stream()
                                        .map(column -> column == from ? to : column)
                                        .toList()))
                        .toList())
                .withIdentity(identity.map(own -> own.column() == from ? own.in(to) : own))
                .withoutColumn(from);
    }

    Details withoutGrantees(Set<Long> gone) {
        return withGrants(grants.stream()
                        .filter(grant -> !gone.contains(grant.grantee()))
                        .toList())
                .withFutureGrants(without(futureGrants, gone))
                .withWithheld(without(withheld, gone))
                .withGuards(guards -> guards.keepingColumnGrants(
                        listed -> !gone.contains(listed.grant().grantee())));
    }

    /** For a {@link TableDefinition}. A map's order may differ between nodes, so it is sorted. */
    Details withoutRightsCommentsAndDraws() {
        return withGuards(guards -> guards.withColumnGrants(Stream.empty())).edited(copy -> {
            copy.owner = 0;
            copy.grants = List.of();
            copy.withheld = List.of();
            copy.comments = Map.of();
            copy.defaults = TreePMap.from(defaults);
            copy.identity = identity.map(own ->
                    new IdentityColumn(own.column(), own.isAlways(), own.start(), own.step(), 0, own.generation()));
        });
    }

    private Details edited(Consumer<Copy> change) {
        Copy copy = new Copy(this);
        change.accept(copy);
        return new Details(
                copy.owner,
                copy.grants,
                copy.comments,
                copy.defaults,
                copy.futureGrants,
                copy.retention,
                copy.files,
                copy.withheld,
                copy.safeguards,
                copy.constraints,
                copy.identity,
                copy.isRepartitioned);
    }

    private static List<FutureGrant> without(List<FutureGrant> listed, Set<Long> gone) {
        return listed.stream()
                .filter(future -> !gone.contains(future.creator())
                        && !gone.contains(future.grant().grantee()))
                .toList();
    }

    private static <T> Map<Integer, T> with(Map<Integer, T> old, int column, Optional<T> value) {
        PSortedMap<Integer, T> sorted = TreePMap.from(old);
        return value.map(present -> sorted.plus(column, present)).orElseGet(() -> sorted.minus(column));
    }

    private static final class Copy {
        long owner;
        List<Grant> grants;
        Map<Integer, String> comments;
        Map<Integer, ColumnDefault> defaults;
        List<FutureGrant> futureGrants;
        Optional<Retention> retention;
        Optional<ForeignFiles> files;
        List<FutureGrant> withheld;
        Optional<Safeguards> safeguards;
        List<Constraint> constraints;
        Optional<IdentityColumn> identity;
        boolean isRepartitioned;

        Copy(Details original) {
            owner = original.owner;
            grants = original.grants;
            comments = original.comments;
            defaults = original.defaults;
            futureGrants = original.futureGrants;
            retention = original.retention;
            files = original.files;
            withheld = original.withheld;
            safeguards = original.safeguards;
            constraints = original.constraints;
            identity = original.identity;
            isRepartitioned = original.isRepartitioned;
        }
    }
}
