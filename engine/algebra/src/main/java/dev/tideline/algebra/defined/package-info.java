/** Aggregates that an analyst defines with CREATE AGGREGATE. */
package dev.tideline.algebra.defined;
