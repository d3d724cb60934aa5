// Package released checks that files made by each release still open whole.
//
// The files are in testdata, in an archive that is named after the release's commit, and
// testdata/make.sh made them. Every key and passphrase in them is a throwaway for these tests.
//
// Their certificates, cards and boards expire, so no test uses the real date. Each sets its clock
// by the moment at which the files were made.
package released
