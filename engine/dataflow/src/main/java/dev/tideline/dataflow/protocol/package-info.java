/** What nodes say to one another about queries: jobs, splits and their outputs. */
package dev.tideline.dataflow.protocol;
