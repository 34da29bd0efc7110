/** A node's access to the cluster's catalog: tables, segments, members and users. */
package dev.tideline.catalog;
