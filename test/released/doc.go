// Package released checks that files made by the first release, commit cadb7796, still open whole.
//
// The files are in testdata/cadb7796.tar.zst, and testdata/make.sh made them. Every key and passphrase
// in them is a throwaway for these tests.
//
// Their certificates, cards and boards expire, so no test uses the real date. Each sets its clock
// by the moment at which the files were made.
package released
