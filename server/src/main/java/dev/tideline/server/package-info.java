/** One node: the catalog, storage and the engine, wired together. */
package dev.tideline.server;
