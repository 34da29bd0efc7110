package dev.tideline.catalog;

import dev.tideline.transport.Address;
import java.nio.file.Path;
import java.util.List;

/**
 * How a node finds its cluster.
 *
 * @param directory the catalog's own folder
 * @param address this node's transport address; its index among the seeds is its number, and if it is not there it joins
 * @param seeds the same list on every node; the first five are the first voters
 * @param trustDisk the operator's override: vote without hearing from other voters first (docs/restarts.md)
 */
public record CatalogSettings(Path directory, Address address, List<Address> seeds, boolean trustDisk) {
    public CatalogSettings(Path directory, Address address, List<Address> seeds) {
        this(directory, address, seeds, false);
    }
}
