/**
 * The Java SDK for Homeward. A {@link com.kestrelodds.homeward.Homeward} sends each request until it has a final answer.
 *
 * <p>A bet that was decided is never an exception, even if it was rejected: look at its record's outcome. An
 * {@link com.kestrelodds.homeward.InDoubtException} means that it may have happened. A
 * {@link com.kestrelodds.homeward.HomewardException} means that the call recorded nothing.
 *
 * <p>Every message of the API is in {@code com.kestrelodds.homeward.v1}. Money is a {@code long}.
 */
package com.kestrelodds.homeward;
