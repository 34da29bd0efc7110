package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.objects.StoreAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a {@link NameLookup} finds in one state. Digests of the facts are in the log, so their wording is part of its format, and
 * never changes.
 *
 * @param id of the one object that the name means, or {@link #NO_OBJECT}
 * @param facts all that a statement may go by, but for rows and rights. Columns come last, so a new one only adds a fact.
 */
record NameMeaning(long id, List<String> facts) {
    static final long NO_OBJECT = 0;

    /** For an object that is known only by its name. */
    private static final long UNNUMBERED = Long.MAX_VALUE;

    private static final NameMeaning NOTHING = ofId(NO_OBJECT);

    static NameMeaning of(NameLookup lookup, CatalogState state, boolean withTypes) {
        Directory directory = state.directory();
        String name = lookup.name();
        Optional<NameMeaning> found = switch (lookup.kind()) {
            case RELATION -> directory.relation(name).map(relation -> ofRelation(relation, directory, withTypes));
            case COLUMNS ->
                directory
                        .relation(name)
                        .map(relation -> new NameMeaning(
                                NO_OBJECT,
                                List.of(fact(directory.definition(relation).visibleColumns().stream()
                                        .map(Column::name)
                                        .toArray()))));
            case INDEX ->
                directory
                        .tableOfIndex(
                                RelationName.of(name).schema(),
                                RelationName.of(name).name())
                        .map(table -> ofId(table.id()));
            case SCHEMA -> directory.schema(name).map(schema -> ofId(schema.id()));
            case SCHEMA_CONTENT ->
                Optional.of(new NameMeaning(
                        NO_OBJECT,
                        List.of(fact(directory.relationsIn(name).stream()
                                .map(CatalogObject::id)
                                .sorted()
                                .toArray()))));
            case LOCATION -> directory.findLocation(name).map(NameMeaning::ofLocation);
            case GRANTEE -> Grantees.find(name, state.users()).map(NameMeaning::ofId);
            case AGGREGATE ->
                Optional.ofNullable(state.aggregates().get(name))
                        .map(definition ->
                                new NameMeaning(UNNUMBERED, List.of(fact(UUID.nameUUIDFromBytes(definition)))));
            case CHECKED_TYPES ->
                directory
                        .relation(name)
                        .map(table -> ofAll(
                                table.id(),
                                directory.checks(table).stream()
                                        .flatMap(check -> check.columns().stream())
                                        .map(directory.definition(table)::column)
                                        .map(column -> fact(column.name(), ofType(column)))));
            case REFERENCES ->
                directory
                        .relation(name)
                        .map(table -> ofAll(
                                NO_OBJECT,
                                directory.referencesTo(table).stream()
                                        .map(each -> fact(
                                                each.from().id(), each.key().name()))));
            // These two are never NOTHING, so what is dropped has changed too.
            case TYPE ->
                Optional.of(ofAll(
                        UNNUMBERED,
                        directory.enumNamed(name).stream()
                                .map(stored -> fact(stored.type().oid()))));
            case MENTIONS ->
                Optional.of(ofAll(
                        UNNUMBERED, directory.textsMentioning(name).stream().map(Directory.Text::sql)));
        };
        return found.orElse(NOTHING);
    }

    /** Of the first facts, or of all if there are fewer. */
    long digest(int count) {
        String text = fact(facts.subList(0, Math.min(count, facts.size())).toArray());
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    private static NameMeaning ofId(long id) {
        return new NameMeaning(id, List.of());
    }

    /** In whatever order they come. */
    private static NameMeaning ofAll(long id, Stream<String> parts) {
        return new NameMeaning(id, List.of(fact(parts.sorted().toArray())));
    }

    private static String ofType(Column column) {
        return fact(
                column.type().kind().name(),
                column.type().precision(),
                column.type().scale(),
                column.longest());
    }

    private static NameMeaning ofLocation(FileLocation location) {
        StoreAddress store = location.address();
        String catalog = location.catalog()
                .map(rest -> fact(rest.url(), rest.warehouse(), rest.token()))
                .orElse("");
        return new NameMeaning(
                location.id(),
                List.of(fact(store.endpoint(), store.region(), store.accessKey(), store.secretKey(), catalog)));
    }

    private static NameMeaning ofRelation(CatalogObject relation, Directory directory, boolean withTypes) {
        Table table = directory.definition(relation);
        Details details = directory.details(relation);
        List<String> facts = new ArrayList<>();
        StoredView view = directory.views.byName().get(relation.name());
        if (view != null) {
            facts.add(fact("query", view.query(), view.timeZone().orElse("")));
            view.function()
                    .ifPresent(head -> facts.add(fact(
                            "function",
                            head.isStrict(),
                            fact(head.parameters().stream()
                                    .map(parameter -> fact(
                                            parameter.name(),
                                            parameter.otherwise().orElse("")))
                                    .toArray()))));
        }
        details.retention()
                .ifPresent(kept ->
                        facts.add(fact("retention", table.column(kept.column()).name(), kept.period())));
        Safeguards guards = details.guards();
        if (guards.hasRowSecurity() || guards.isForced() || !guards.policies().isEmpty()) {
            facts.add(fact(
                    "policies",
                    guards.hasRowSecurity(),
                    guards.isForced(),
                    fact(guards.policies().stream().map(NameMeaning::ofPolicy).toArray())));
        }
        details.identity()
                .ifPresent(identity -> facts.add(fact("identity", identity.isAlways(), identity.generation())));
        if (details.isRepartitioned()) {
            facts.add(fact("repartitioned"));
        }
        // Rows that were written before a constraint came have not been held to it.
        table.keys().forEach(key -> facts.add(fact("key", key.name(), key.columns())));
        for (Constraint constraint : details.constraints()) {
            if (constraint instanceof Constraint.Check check) {
                facts.add(fact("check", check.text(table, NameMeaning::fact), check.timeZone()));
            }
        }
        // It tells a column from a later one of the same name, and shows one that was added, copied and dropped.
        facts.add(fact(
                "dropped",
                table.alterations().stream()
                        .filter(Alteration.Dropped.class::isInstance)
                        .count()));
        for (int ordinal : table.visibleOrdinals()) {
            Column column = table.column(ordinal);
            Details.ColumnDefault value = details.defaults().get(ordinal);
            facts.add(fact(
                    column.name(),
                    value == null
                            ? ""
                            : fact(value.text(), value.timeZone())
                                    + value.constants().stream()
                                            .map(constant -> fact(constant.id(), constant.name()))
                                            .collect(Collectors.joining()),
                    withTypes ? ofType(column) : ""));
        }
        return new NameMeaning(relation.id(), facts);
    }

    private static String ofPolicy(Policy policy) {
        return fact(
                policy.name(),
                policy.command().map(Enum::name).orElse(""),
                policy.isPermissive(),
                fact(policy.grantees().toArray()),
                policy.using().map(StoredView::query).orElse(""),
                policy.check().map(StoredView::query).orElse(""),
                fact(policy.conditions()
                        .flatMap(condition -> condition.sources().stream())
                        .map(ViewSource::id)
                        .toArray()));
    }

    /** Each part follows its length, so no name can pass for two. */
    private static String fact(Object... parts) {
        StringBuilder text = new StringBuilder();
        for (Object part : parts) {
            String word = part.toString();
            text.append(word.length()).append(':').append(word);
        }
        return text.toString();
    }
}
