package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The rules for column grants and row policies. Each gives the directory after it. */
record SafeguardRules(Directory directory) {
    /** What there was before a change. */
    record Before(Directory directory, Set<String> aggregates) {}

    Directory apply(ObjectChange.SafeguardChange change, CatalogObject relation) {
        Safeguards old = directory.details(relation).guards();
        if (!(change instanceof ObjectChange.SetColumnGrants)
                && (relation.kind() != CatalogObject.Kind.TABLE
                        || directory.details(relation).files().isPresent())) {
            throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a table");
        }
        Safeguards changed = switch (change) {
            case ObjectChange.SetColumnGrants set -> setColumnGrants(old, set, relation);
            case ObjectChange.SetRowSecurity set ->
                new Safeguards(old.columnGrants(), set.isEnabled(), set.isForced(), old.policies());
            case ObjectChange.CreatePolicy create -> create(old, create.policy(), relation);
            case ObjectChange.DropPolicy drop -> {
                if (old.policy(drop.name()).isEmpty()) {
                    throw new Refusal(SqlState.CONCURRENT_CHANGE, "the policy has been dropped");
                }
                yield old.withPolicies(
                        old.policies().stream().filter(policy -> !policy.name().equals(drop.name())));
            }
        };
        return directory.withDetails(relation.id(), details -> details.withGuards(_ -> changed));
    }

    /**
     * Call when something that a policy can name has been dropped or retyped. A table that is kept for UNDROP holds nothing up.
     * It keeps such a policy, which then fails its readers, since without one they might see more. Nor does that policy hold
     * anything up once the table is back.
     *
     * @param before empty for an entry from before revision 14, which judged those that were broken already too
     * @param refusal empty if the policies that needed it go too
     */
    Directory withoutBroken(Optional<Before> before, Set<String> aggregates, Optional<SqlState> refusal) {
        Directory changed = directory;
        for (Map.Entry<Long, Details> entry : directory.registry.details().entrySet()) {
            long table = entry.getKey();
            for (Policy policy : entry.getValue().guards().policies()) {
                if (directory.isDropped(table)
                        || policy.conditions()
                                .allMatch(condition -> isWhole(condition, directory, aggregates)
                                        || before.filter(then ->
                                                        !isWhole(condition, then.directory(), then.aggregates()))
                                                .isPresent())) {
                    continue;
                }
                if (refusal.isPresent()) {
                    throw new Refusal(
                            refusal.get(),
                            "policy %s on %s depends on it. Drop the policy first."
                                    .formatted(policy.name(), directory.existing(table)));
                }
                changed = new SafeguardRules(changed)
                        .apply(new ObjectChange.DropPolicy(table, policy.name()), directory.existing(table));
            }
        }
        return changed;
    }

    /** Without a restrictive policy's group, its members would see more. */
    void requireNoneFor(Set<Long> users) {
        directory.registry.details().forEach((table, details) -> {
            for (Policy policy : details.guards().policies()) {
                if (!directory.isDropped(table) && policy.grantees().stream().anyMatch(users::contains)) {
                    throw new Refusal(
                            SqlState.DEPENDENT_OBJECTS,
                            "the user cannot be dropped, since policy %s on %s names it. Alter or drop the policy first."
                                    .formatted(policy.name(), directory.existing(table)));
                }
            }
        });
    }

    private Safeguards setColumnGrants(Safeguards old, ObjectChange.SetColumnGrants change, CatalogObject relation) {
        for (Safeguards.ColumnGrant listed : change.grants()) {
            Grantees.require(listed.grant().grantee(), directory.users);
            ColumnRules.requireVisible(directory.definition(relation), listed.column());
            Refusal.require(listed.grant().privilege().isForColumns(), "not a privilege for a column");
        }
        return old.withColumnGrants(
                ObjectRules.updated(old.columnGrants(), change.grants(), change.granted()).stream());
    }

    private Safeguards create(Safeguards old, Policy policy, CatalogObject table) {
        if (old.policy(policy.name()).isPresent()) {
            throw new Refusal(
                    SqlState.DUPLICATE_OBJECT,
                    "policy \"%s\" for table \"%s\" already exists".formatted(policy.name(), table.name()));
        }
        policy.grantees().forEach(grantee -> Grantees.require(grantee, directory.users));
        if (!policy.conditions()
                .allMatch(condition ->
                        condition.sources().getFirst().id() == table.id() && directory.hasAllThatIsRead(condition))) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "something that the policy reads has changed");
        }
        return old.withPolicies(Stream.concat(old.policies().stream(), Stream.of(policy)));
    }

    private static boolean isWhole(StoredView condition, Directory directory, Set<String> aggregates) {
        return directory.hasAllThatIsRead(condition) && aggregates.containsAll(condition.aggregates());
    }
}
