/** What a slow gateway costs its own clients, through stock psql. */
package dev.tideline.bench.gateway;
