/** One node's opinion of the others: which are gone, slow or busy. It only steers work, and never changes an answer. */
package dev.tideline.dataflow.health;
