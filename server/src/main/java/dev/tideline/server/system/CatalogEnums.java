package dev.tideline.server.system;

import dev.tideline.catalog.state.StoredEnum;
import dev.tideline.columns.PostgresType;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The users' enums in pg_catalog. As in PostgreSQL, anyone may see them. */
record CatalogEnums(Viewer viewer) {
    /** A row of pg_type. */
    record TypeRow(CatalogTypes.Entry entry, long schema, long owner) {}

    private record Label(long oid, int type, int place, String text) {}

    /** The built-in ones, and then each enum and its array. */
    Stream<TypeRow> allTypes() {
        return Stream.concat(
                CatalogTypes.all()
                        .map(entry -> new TypeRow(entry, VisibleObjects.CATALOG_OID, VisibleRoles.BUILT_IN_OID)),
                all().stream().flatMap(stored -> {
                    PostgresType type = stored.type().type().postgres();
                    long schema = viewer.objects()
                            .schemas()
                            .filter(listed -> listed.stored()
                                    .filter(object -> object.id() == stored.schema())
                                    .isPresent())
                            .mapToLong(VisibleObjects.Schema::oid)
                            .findFirst()
                            .orElse(0);
                    long owner = viewer.objects().roles().oidOf(stored.owner());
                    return Stream.of(
                            new TypeRow(new CatalogTypes.Entry(type, 0), schema, owner),
                            new TypeRow(new CatalogTypes.Entry(type.array(), type.oid()), schema, owner));
                }));
    }

    CatalogRows<?> labels() {
        Oids oids = new Oids();
        return CatalogRows.of(all().stream()
                        .map(StoredEnum::type)
                        .flatMap(type -> IntStream.range(0, type.labels().size())
                                .mapToObj(place -> new Label(
                                        oids.next(type.oid() * 1024L + place),
                                        type.oid(),
                                        place,
                                        type.labels().get(place)))))
                .with("oid", Label::oid)
                .with("enumtypid", Label::type)
                .with("enumsortorder", label -> label.place() + 1.0)
                .with("enumlabel", Label::text);
    }

    /** By OID, with the schema unless that is on the search path. */
    void listNames(BiConsumer<Object, Object> out) {
        for (StoredEnum stored : all()) {
            String name = (isOnPath(stored) ? "" : QuotingFunctions.name(schemaOf(stored)) + ".")
                    + QuotingFunctions.name(stored.type().name());
            out.accept(stored.type().oid(), name);
            out.accept(stored.type().oid() + 1, name + "[]");
        }
    }

    void listSpellings(BiConsumer<Object, Object> out) {
        for (StoredEnum stored : all()) {
            String name = stored.type().name();
            for (String written :
                    List.of(name, CatalogTypes.quoted(name), CatalogTypes.quoted(schemaOf(stored), name))) {
                out.accept(written, stored.type().oid());
                out.accept(written + "[]", stored.type().oid() + 1);
            }
        }
    }

    void listWhetherOnPath(BiConsumer<Object, Object> out) {
        for (StoredEnum stored : all()) {
            out.accept(stored.type().oid(), isOnPath(stored));
            out.accept(stored.type().oid() + 1, isOnPath(stored));
        }
    }

    private boolean isOnPath(StoredEnum stored) {
        return viewer.searchPath(false).contains(schemaOf(stored));
    }

    private String schemaOf(StoredEnum stored) {
        return viewer.directory().find(stored.schema()).orElseThrow().name();
    }

    private List<StoredEnum> all() {
        return viewer.directory().enums();
    }
}
