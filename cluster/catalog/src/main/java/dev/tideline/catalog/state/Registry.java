package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The schemas, and every object's {@link Details}. Immutable.
 *
 * @param schemas their ids by name. Neither public nor the temporary ones are listed.
 * @param details by object. One that has none here has those that it had before there were any.
 * @param aggregateOwners by name. One from before aggregates had owners is the built-in admin's.
 * @param lockedWrites see {@link CatalogState#lastLockedWrite}
 */
record Registry(
        Map<String, Long> schemas,
        Map<Long, Details> details,
        @Since(7) Map<Long, FileLocation> locations,
        @Since(7) Optional<Restoration> restoration,
        @Since(7) Optional<KeptPast> past,
        @Since(9) Map<String, Long> aggregateOwners,
        @Since(13) List<CatalogLock> locks,
        @Since(14) List<StoredEnum> enums,
        @Since(14) Map<Long, Long> lockedWrites) {
    static final Registry EMPTY = new Registry(
            Map.of(), Map.of(), Map.of(), Optional.empty(), Optional.empty(), Map.of(), List.of(), List.of(), Map.of());

    Registry {
        schemas = sorted(schemas);
        details = sorted(details);
        locations = sorted(locations);
        aggregateOwners = sorted(aggregateOwners);
        lockedWrites = sorted(lockedWrites);
    }

    /** Whether the two surely differ in nothing but locks. It is free. */
    @SuppressWarnings("ReferenceEquality")
    boolean sharesDefinitionsWith(Registry other) {
        return schemas == other.schemas
                && details == other.details
                && locations == other.locations
                && restoration.equals(other.restoration)
                && past.orElse(null) == other.past.orElse(null)
                && aggregateOwners == other.aggregateOwners
                && enums == other.enums;
    }

    Details of(long object) {
        return details.getOrDefault(object, object == CatalogObject.PUBLIC.id() ? Details.OF_PUBLIC : Details.UNOWNED);
    }

    Registry with(long object, Details changed) {
        return new Registry(
                schemas,
                sorted(details).plus(object, changed),
                locations,
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry without(Collection<Long> objects) {
        return new Registry(
                schemas,
                sorted(details).minusAll(objects),
                locations,
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry withSchema(String name, long id) {
        return new Registry(
                sorted(schemas).plus(name, id),
                details,
                locations,
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry withoutSchema(String name) {
        return new Registry(
                sorted(schemas).minus(name),
                details,
                locations,
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry withLocation(FileLocation location) {
        return new Registry(
                schemas,
                details,
                sorted(locations).plus(location.id(), location),
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry withoutLocation(long id) {
        return new Registry(
                schemas,
                details,
                sorted(locations).minus(id),
                restoration,
                past,
                aggregateOwners,
                locks,
                enums,
                lockedWrites);
    }

    Registry after(Restoration restored) {
        return new Registry(
                schemas,
                details,
                locations,
                Optional.of(restored),
                Optional.empty(),
                aggregateOwners,
                List.of(),
                enums,
                Map.of());
    }

    Registry withLocks(List<CatalogLock> changed) {
        return new Registry(
                schemas, details, locations, restoration, past, aggregateOwners, changed, enums, lockedWrites);
    }

    Registry withLockedWrites(Map<Long, Long> changed) {
        return new Registry(schemas, details, locations, restoration, past, aggregateOwners, locks, enums, changed);
    }

    Registry withEnums(List<StoredEnum> changed) {
        return new Registry(
                schemas, details, locations, restoration, past, aggregateOwners, locks, changed, lockedWrites);
    }

    Registry withPast(Optional<KeptPast> changed) {
        return new Registry(
                schemas, details, locations, restoration, changed, aggregateOwners, locks, enums, lockedWrites);
    }

    Registry withAggregateOwner(String name, long owner) {
        return new Registry(
                schemas,
                details,
                locations,
                restoration,
                past,
                sorted(aggregateOwners).plus(name, owner),
                locks,
                enums,
                lockedWrites);
    }

    Registry withoutAggregate(String name) {
        return new Registry(
                schemas,
                details,
                locations,
                restoration,
                past,
                sorted(aggregateOwners).minus(name),
                locks,
                enums,
                lockedWrites);
    }

    Registry withEach(UnaryOperator<Details> change) {
        Registry changed = this;
        for (Map.Entry<Long, Details> entry : details.entrySet()) {
            Details after = change.apply(entry.getValue());
            changed = after.equals(entry.getValue()) ? changed : changed.with(entry.getKey(), after);
        }
        return changed;
    }

    private static <K extends Comparable<? super K>, V> PSortedMap<K, V> sorted(Map<K, V> map) {
        return map instanceof PSortedMap<K, V> sorted ? sorted : TreePMap.from(map);
    }
}
