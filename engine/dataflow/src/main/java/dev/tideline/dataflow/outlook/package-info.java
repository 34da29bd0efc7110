/** Works out, for people who watch a query wait, bounds that its final values are certain to lie within. */
package dev.tideline.dataflow.outlook;
