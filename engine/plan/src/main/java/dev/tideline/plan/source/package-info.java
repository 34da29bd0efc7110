/** Where a scan's rows come from: the cluster's own tables, and other sources. */
package dev.tideline.plan.source;
